//! Completes a layout with samples from the game's own values.
//!
//! The tracer reaches a tuple's element only past valid values of those before it, and cannot
//! invent one for a type that rejects nearly all input. But any value that has such a tuple
//! supplies one. So a shard that writes the value records the sample, for the next build's tracer.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use worldcut_protocol::rows::Typed;

use super::candidates::Candidates;
use super::layout::{Layout, Samples};
use crate::api::{Stored, TypedExt};

/// Traces and samples one stored type.
#[derive(Clone, Copy)]
pub(crate) struct TypeTracer {
    pub trace_layout: fn(&mut Samples) -> Layout,
    add_candidates: fn(Typed, &mut Candidates),
}

impl TypeTracer {
    pub(crate) fn new<T: Stored>() -> Self {
        Self {
            trace_layout: Layout::trace_with_samples::<T>,
            add_candidates: |value, candidates| {
                if let Ok(value) = value.decode::<T>() {
                    candidates.add_value(&value);
                }
            },
        }
    }
}

struct SampledType {
    tracer: TypeTracer,
    candidates: Candidates,
    /// The candidates that `layout` needs.
    samples: Samples,
    layout: Layout,
}

/// What this process has learned of the types whose layouts are incomplete without samples.
#[derive(Default)]
pub(crate) struct Sampler {
    /// By tag.
    types: BTreeMap<u32, Mutex<SampledType>>,
    /// The number of times that a layout has changed.
    revision: AtomicU32,
}

impl Sampler {
    /// `layout` is that without samples.
    pub(crate) fn add_type(&mut self, tag: u32, tracer: TypeTracer, layout: &Layout) {
        if !layout.is_complete() {
            let (candidates, samples) = Default::default();
            let sampled = SampledType { tracer, candidates, samples, layout: layout.clone() };
            self.types.insert(tag, Mutex::new(sampled));
        }
    }

    #[inline]
    pub(crate) fn get_revision(&self) -> u32 {
        self.revision.load(Ordering::Relaxed)
    }

    /// Takes the samples from `value` that the layout of its type still lacks.
    #[inline]
    pub(crate) fn observe_value(&self, value: Typed) {
        if let Some(mut sampled) = self.lock_type(value.tag)
            && sampled.add_value(value)
        {
            self.revision.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub(super) fn copy_samples(&self, tag: u32) -> Samples {
        self.lock_type(tag).map(|sampled| sampled.samples.clone()).unwrap_or_default()
    }

    #[inline]
    fn lock_type(&self, tag: u32) -> Option<MutexGuard<'_, SampledType>> {
        // A game's panic in `add_value` leaves only valid candidates.
        Some(self.types.get(&tag)?.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl SampledType {
    /// Returns whether the layout has changed.
    #[cold]
    fn add_value(&mut self, value: Typed) -> bool {
        let candidate_count = self.candidates.encodings.len();
        if !self.layout.is_complete() {
            (self.tracer.add_candidates)(value, &mut self.candidates);
        }
        if self.candidates.encodings.len() == candidate_count {
            return false;
        }
        let mut samples = self.candidates.encodings.values().cloned().collect();
        let layout = (self.tracer.trace_layout)(&mut samples);
        let has_changed = layout != self.layout;
        if has_changed {
            (self.layout, self.samples) = (layout, samples);
        }
        has_changed
    }
}

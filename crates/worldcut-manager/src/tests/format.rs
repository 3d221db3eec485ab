//! The stored form of the operations that version 4 of `catalog.log` adds.

use worldcut_protocol::codec::tagged;
use worldcut_protocol::migration::Placement;

use super::to_server;
use crate::catalog::Catalog;
use crate::migration::convert_changes;

/// Version 7 of generation 3, with one history and no nodes.
const PLACEMENT: &[u8] =
    b"\x07\x03\0\x01\0\x01\x05\0\0\0\x01\x01\0\0\0\0\x01\x01\x01\x01\0\0\0\0\0\0";

#[test]
fn operations_of_format_4_become_fields_of_the_catalog() {
    let mut catalog = Catalog::default();
    for entry in [
        &b"\x01\x09\x00\xff\xff\xff\xff\x0f\x00\x05\x01\x2a"[..],
        &[&b"\x02\x09\x00\xff\xff\xff\xff\x0f\x01\x06"[..], PLACEMENT, b"\x0b"].concat(),
        b"\x01\x09\x00\xff\xff\xff\xff\x0f\x02\x07\xac\x02",
        b"\x01\x09\x00\xff\xff\xff\xff\x0f\x03\x02",
        b"\x01\x09\x01\x02\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x08",
        b"\x01\x09\x02\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x08",
    ] {
        catalog
            .apply_changes(tagged::decode(&convert_changes::<Placement>(entry).unwrap()).unwrap());
    }
    assert_eq!((catalog.fatal_builds, catalog.idle_tick), ([42].into(), 300));
    assert_eq!((catalog.is_forked, catalog.forked_branch.unwrap().version), (true, 7));
    assert_eq!(catalog.restart_drains, [to_server(2)].into());
    assert_eq!(catalog.restart_leases, [1].into());
    assert!(catalog.operations.is_empty());
}

#[test]
fn a_catalog_with_one_optional_restart_lease_is_read_and_fixes_no_type_hash() {
    #[derive(serde::Serialize)]
    struct EarlierCatalog {
        restart_lease: Option<u32>,
        type_hash: Option<u64>,
    }
    for restart_lease in [None, Some(3)] {
        let bytes = tagged::encode(&EarlierCatalog { restart_lease, type_hash: Some(7) });
        let catalog: Catalog = tagged::decode(&bytes).unwrap();
        let catalog: Catalog = tagged::decode(&tagged::encode(&catalog)).unwrap();
        assert_eq!((catalog.type_hash, catalog.get_fixed_type_hash()), (Some(7), None));
        assert_eq!(catalog.restart_leases, restart_lease.into_iter().collect());
    }
}

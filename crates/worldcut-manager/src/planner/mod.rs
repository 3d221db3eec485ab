//! Places replicas and shards from measured sizes plus the moves that are under way. Disk space and
//! memory are hard limits (`journal/decisions/capacity-planning.md`).

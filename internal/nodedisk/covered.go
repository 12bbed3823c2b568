package nodedisk

// CoveredFile is an empty file in a vault's data folder. It says that this disk was mounted after the vault had run
// without one, and so may cover shards that are on the host's own disk.
const CoveredFile = "covers-earlier-data"

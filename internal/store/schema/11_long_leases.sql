-- While it has a row, leases may be long ones, because the store's disks are slow. Only the primary's supervisor writes it. See stretch.go.
CREATE TABLE cleave.long_leases (
    granted boolean NOT NULL             -- false once no more are given, and the last have yet to run out
);

CREATE TABLE cleave.long_leases (granted boolean NOT NULL);

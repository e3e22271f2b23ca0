ALTER TABLE cleave.slots ADD two_phase pg_lsn;

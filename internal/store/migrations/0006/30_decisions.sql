ALTER TABLE cleave.decisions ADD place pg_lsn, ALTER place SET DEFAULT pg_current_wal_insert_lsn();

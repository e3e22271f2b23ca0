CREATE TABLE cleave.two_phase_slots (name name PRIMARY KEY, two_phase pg_lsn NOT NULL);

CREATE TABLE cleave.notified (is_so boolean PRIMARY KEY CHECK (is_so));

-- Has a row once a router may have committed a notification here, or has heard one. See notify/gaps.go.
CREATE TABLE cleave.notified (is_so boolean PRIMARY KEY CHECK (is_so));

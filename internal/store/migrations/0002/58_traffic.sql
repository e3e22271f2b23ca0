ALTER TABLE cleave.traffic ADD COLUMN held_ms float8 NOT NULL DEFAULT 0;
CREATE INDEX traffic_hot ON cleave.traffic (id) WHERE pattern ? 'hot';

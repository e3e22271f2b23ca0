-- In the first store: the shapes of statement and transaction that routers have seen use more than one table.
CREATE TABLE cleave.traffic (
    id         text PRIMARY KEY,           -- a digest of the pattern
    pattern    jsonb  NOT NULL,            -- traffic.Pattern; it holds no values
    count      bigint NOT NULL,
    first_seen timestamptz NOT NULL,
    last_seen  timestamptz NOT NULL DEFAULT now(),
    held_ms    float8 NOT NULL DEFAULT 0   -- how long a hot statement has had its rows of late
) WITH (fillfactor = 50);
CREATE INDEX traffic_hot ON cleave.traffic (id) WHERE pattern ? 'hot';

-- The catalog as some router last read it, compressed, so that the store describes its schema once for all routers.
-- Being unlogged, it does not outlive a crash or a failover, which may take back the version that it has.
CREATE UNLOGGED TABLE cleave.catalog_copy (
    single  boolean PRIMARY KEY DEFAULT true CHECK (single),
    at      timestamptz NOT NULL,        -- when it was claimed or made
    version bigint,                      -- null while it is being made
    packed  bytea
);

-- Returns a recent copy of at least the wanted version. Failing that, it tells one caller at a time to make one. A caller
-- that takes too long is passed over, so nobody depends on a router that is paused or dead.
CREATE FUNCTION cleave.catalog_copy(wanted bigint, OUT copy bytea, OUT claimed boolean) LANGUAGE plpgsql AS $$
BEGIN
    SELECT packed INTO copy FROM cleave.catalog_copy WHERE version >= wanted AND now() - at BETWEEN '-10s' AND '10s';
    claimed := false;
    IF NOT FOUND THEN
        INSERT INTO cleave.catalog_copy AS c (at) VALUES (now())
        ON CONFLICT (single) DO UPDATE SET at = now(), version = NULL, packed = NULL
        WHERE c.version < wanted OR abs(extract(epoch FROM now() - c.at)) > CASE WHEN c.version IS NULL THEN 1 ELSE 10 END;
        claimed := FOUND;
    END IF;
END $$;

REVOKE EXECUTE ON FUNCTION cleave.catalog_copy FROM PUBLIC;

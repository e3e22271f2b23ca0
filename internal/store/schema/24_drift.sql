-- What DDL that bypassed the routers has changed of the schema that they go by. See internal/move/drift.

-- In the first store: how each other store differs, as a list of catalog.Drift.
CREATE TABLE cleave.drifts (
    store text  PRIMARY KEY,
    drift jsonb NOT NULL
);

-- Takes a survey that began at a version of the catalog. Returns the version that shows it, or NULL if it is out of date.
-- News says that it follows DDL which routers have not heard of.
CREATE FUNCTION cleave.record_drift(surveyed bigint, by_store jsonb, news boolean) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT news AND NOT EXISTS (SELECT FROM jsonb_each(by_store) LEFT JOIN cleave.drifts d ON store = key WHERE value <> coalesce(d.drift, '[]')) THEN
        RETURN surveyed;
    END IF;
    UPDATE cleave.catalog SET version = version + 1 WHERE version = surveyed;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    DELETE FROM cleave.drifts WHERE by_store ? store;
    INSERT INTO cleave.drifts SELECT * FROM jsonb_each(by_store) WHERE value <> '[]';
    RETURN surveyed + 1;
END $$;

-- The version tells a router that its catalog lacks the survey. cleave.traces finds nothing until the clock is rewound.
CREATE FUNCTION cleave.note_surveyed(made timestamptz[], shown_at bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE cleave.catalog SET version = shown_at WHERE version < shown_at;
    UPDATE cleave.strays SET surveyed = true WHERE at = ANY (made);
    PERFORM cleave.rewind_schema_clock();
END $$;

-- The catalog's version for a statement that has locked its tables, or 0 if DDL may have changed one, or a view, function or type, since the last survey.
CREATE FUNCTION cleave.version_for(tables text[]) RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF pg_relation_size('cleave.strays') = 0 THEN
        RETURN (SELECT version - regroupings FROM cleave.catalog);
    END IF;
    RETURN (SELECT CASE WHEN EXISTS (
        SELECT FROM cleave.strays LEFT JOIN unnest(tables) t ON true
        WHERE NOT surveyed AND (command ~ '^DROP INDEX|^ALTER EVENT TRIGGER$|^CREATE VIEW$| (FUNCTION|PROCEDURE|ROUTINE|TYPE|DOMAIN)$' OR strpos(object, t) > 0
            OR command = 'ALTER TABLE' AND EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass(t))))
        THEN 0 ELSE version - regroupings END FROM cleave.catalog);
END $$;

REVOKE ALL ON FUNCTION cleave.record_drift, cleave.note_surveyed, cleave.version_for FROM PUBLIC;

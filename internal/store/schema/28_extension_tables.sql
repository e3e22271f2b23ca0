-- An extension may keep the application's data in tables of its own. Those rows are the first store's, and any other has only
-- what the extension's script put there. A function in C could read that unseen, so such a table has a read guard too.

-- PostGIS's is left out, since every store has its rows.
CREATE VIEW cleave.extension_tables AS
SELECT c.oid::regclass AS relation FROM pg_extension, unnest(extconfig) t, LATERAL (SELECT oid, relkind FROM pg_class WHERE oid = t OFFSET 0) c
WHERE relkind IN ('r', 'p') AND c.oid IS DISTINCT FROM cleave.reference_table();

-- The extension's scripts run in every store, and may read it. No plan of theirs may be used again.
CREATE FUNCTION cleave.admit_to_extension_table() RETURNS int LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.is_maintaining() OR cleave.is_relay() THEN
        RETURN 0;
    ELSIF cleave.is_broadcast() THEN
        DISCARD PLANS;
    ELSE
        PERFORM cleave.refuse(0);
    END IF;
    RETURN 0;
END $$;

CREATE FUNCTION cleave.extension_seal() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN cleave.admit_to_extension_table();
END $$;

CREATE FUNCTION cleave.seal_extension_tables() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.run_own_ddl(format('CREATE STATISTICS cleave.extension_%1$s ON (cleave.extension_seal()) FROM %2$s; '
        'ALTER STATISTICS cleave.extension_%1$s SET STATISTICS 0', relation::oid, relation))
    FROM (SELECT relation FROM cleave.extension_tables WHERE NOT (SELECT first FROM cleave.meta)
        AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = relation AND stxnamespace = 'cleave'::regnamespace) OFFSET 0) unsealed;
END $$;

REVOKE ALL ON FUNCTION cleave.seal_extension_tables FROM PUBLIC;

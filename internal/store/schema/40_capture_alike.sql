-- DDL on a table of a thousand partitions holds its locks while their capture is brought up to date. Most partitions are alike, so one is looked at for all.

-- All that cleave.capture_table reads about a partition, but for its name. Any other table is like no other.
CREATE FUNCTION cleave.likeness(rel oid) RETURNS text LANGUAGE plpgsql STABLE SET jit = off SET enable_seqscan = off AS $$
BEGIN
    RETURN (SELECT CASE WHEN relispartition AND k.layout->>'name' = format('%s.%I', relnamespace::regnamespace, relname) THEN md5(concat(
        ROW(k.group_id, k.layout - 'name', relnamespace, relowner, relacl, relkind, relpersistence, relrowsecurity, relforcerowsecurity),
        ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid),
        ARRAY(SELECT ROW(attnum, attname, atttypid, atttypmod, attcollation, attnotnull, attgenerated, atthasmissing, attmissingval)
            FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
        ARRAY(SELECT ROW(adnum, adbin) FROM pg_attrdef WHERE adrelid = c.oid ORDER BY adnum),
        ARRAY(SELECT ROW(indkey, indnkeyatts, indclass, indcollation, indisunique, indisprimary, indisexclusion, indisvalid, indexprs, indpred)
            FROM pg_index WHERE indrelid = c.oid ORDER BY (SELECT relname FROM pg_class WHERE oid = indexrelid)),
        ARRAY(SELECT ROW(contype, convalidated, conkey, conbin) FROM pg_constraint WHERE conrelid = c.oid),
        ARRAY(SELECT stxexprs::text FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxnamespace <> 'cleave'::regnamespace),
        ARRAY(SELECT ev_enabled FROM pg_rewrite WHERE ev_class = c.oid),
        ARRAY(SELECT ROW(tgname, tgenabled, nullif(tgfoid, to_regproc('cleave.capture_' || c.oid))) FROM pg_trigger WHERE tgrelid = c.oid AND (NOT tgisinternal OR tgenabled IN ('A', 'R')))))
        END
        FROM cleave.captured k JOIN pg_class c ON c.oid = k.relation WHERE k.relation = rel);
END $$;

DO $$ BEGIN EXECUTE 'ALTER FUNCTION cleave.likeness ' || cleave.pin_settings('{record}'); END $$;

-- Is cleave.capture_table for each of some tables with one likeness.
CREATE FUNCTION cleave.capture_alike(grp int, tables oid[]) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    prior  jsonb := (SELECT layout FROM cleave.captured WHERE relation = tables[1]);
    latest jsonb;
BEGIN
    IF NOT cleave.capture_table(grp, tables[1]) OR cardinality(tables) = 1 THEN
        PERFORM cleave.capture_table(grp, rel) FROM unnest(tables[2:]) rel;
        RETURN;
    END IF;
    latest := (SELECT layout FROM cleave.captured WHERE relation = tables[1]);
    UPDATE cleave.captured SET version = nextval('cleave.stamps'), layout = jsonb_set(latest, '{name}', layout->'name') WHERE relation = ANY (tables[2:]) AND latest <> prior;
    PERFORM cleave.doubt_a_little(rel, cleave.is_pressing(latest, prior), true) FROM unnest(tables[2:]) rel WHERE cleave.changes_rows(latest, prior);
END $$;
REVOKE ALL ON FUNCTION cleave.capture_alike FROM PUBLIC;

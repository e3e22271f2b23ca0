-- DDL that runs with event triggers off leaves no stray. So a statement between stores looks for its traces in what it uses, and
-- coordinators look in the whole schema. A trace is noted as a stray with a doubt: it has the stores compared, and blocks nothing by itself.

-- Only cleave.outline calls it. As a part of that query it would be readied for tables that have no use for it.
CREATE FUNCTION cleave.type_outline(own oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    t record;
BEGIN
    SELECT typtype, typelem, typbasetype, typtypmod INTO t FROM pg_type WHERE oid = own;
    IF t.typtype = 'e' THEN
        RETURN ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = own ORDER BY enumsortorder);
    END IF;
    RETURN CASE WHEN t.typelem = 0 THEN format_type(t.typbasetype, t.typtypmod) ELSE cleave.type_outline(t.typelem) END;
END $$;

-- How a table's rows are carried and found. It is the same in all stores that agree.
CREATE FUNCTION cleave.outline(rel oid) RETURNS text LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET quote_all_identifiers = off AS $$
BEGIN
    RETURN md5(concat(
        ARRAY(SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), attcollation::regcollation,
                CASE WHEN atttypid >= 16384 THEN cleave.type_outline(atttypid) END)
            FROM pg_attribute WHERE attrelid = rel AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
        (SELECT count(*) FROM pg_constraint WHERE conrelid = rel AND contype IN ('p', 'u'))));
END $$;

-- The traces that are not noted yet: tables that lack the outlines which a router expects, and views and functions of some names that no
-- event trigger saw made. With no list of names, it looks at all the application's code.
CREATE FUNCTION cleave.traces(tables text[], outlines text[], names name[]) RETURNS TABLE (command text, object text, doubt text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    seen  xid[];
    class oid;
    id    oid;
BEGIN
    IF pg_sequence_last_value('cleave.schema_clock') <> (SELECT version FROM cleave.catalog) THEN
        RETURN; -- DDL that has been seen is committing, or is later than the snapshot
    END IF;
    command := 'ALTER TABLE';
    FOR i IN 1 .. cardinality(outlines) LOOP
        object := tables[i];
        doubt := cleave.outline(to_regclass(object));
        CONTINUE WHEN doubt = outlines[i];
        doubt := md5(concat(doubt, outlines[i], ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = to_regclass(object) ORDER BY attnum)));
        RETURN QUERY SELECT command, object, doubt EXCEPT SELECT s.command, s.object, s.doubt FROM cleave.strays s;
    END LOOP;
    IF names = '{}' THEN
        RETURN;
    END IF;
    seen := ARRAY(SELECT DISTINCT coalesce(writer, xmin) FROM cleave.witnessed);
    -- A store that has just been seeded has no statistics of its catalogs, so nothing here is a join.
    FOR class, id IN
        (SELECT classid, objid FROM cleave.definitions WHERE names IS NULL AND classid NOT IN ('pg_constraint'::regclass, 'pg_type'::regclass)
            AND writer NOT IN (SELECT unnest(seen)) EXCEPT SELECT tableoid, oid FROM pg_trigger WHERE names IS NULL AND tgisinternal)
        UNION ALL SELECT tableoid, oid FROM pg_proc WHERE proname = ANY (names)
        UNION ALL SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = ANY (ARRAY(SELECT oid FROM pg_class WHERE relname = ANY (names)))
    LOOP
        SELECT min(writer::text) INTO doubt FROM cleave.definitions WHERE (classid, objid) = (class, id) HAVING NOT bool_or(writer = ANY (seen));
        CONTINUE WHEN doubt IS NULL OR class = 'pg_proc'::regclass AND id IN (SELECT to_regproc(name)::oid FROM cleave.slot_readers UNION ALL SELECT to_regproc('pg_get_sequence_data')); -- see cleave.swap_sequence_data
        RETURN QUERY
        SELECT CASE WHEN o.type = 'rule' THEN 'CREATE VIEW' ELSE 'CREATE ' || upper(o.type) END, o.identity, doubt
        FROM pg_identify_object(class, id, 0) o WHERE o.identity !~ 'cleave[._]|\mpg_temp'
        EXCEPT SELECT s.command, s.object, s.doubt FROM cleave.strays s;
    END LOOP;
END $$;

-- For a statement that has locked its tables.
CREATE FUNCTION cleave.has_traces(token text, tables text[], outlines text[], names name[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    RETURN EXISTS (SELECT FROM cleave.traces(tables, outlines, names));
END $$;

CREATE FUNCTION cleave.note_traces(tables text[], outlines text[], names name[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM cleave.traces(tables, outlines, names)) THEN
        INSERT INTO cleave.strays (command, object, doubt) SELECT * FROM cleave.traces(tables, outlines, names);
        PERFORM cleave.run_schema_clock_out() FROM cleave.meta WHERE NOT first;
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.traces, cleave.note_traces FROM PUBLIC;

-- A store leaves the cluster with its group. See seed.Release.

-- Has a row once the store's own cluster has let it go.
CREATE TABLE cleave.dismissals ();

-- What the tables outside a list consist of.
CREATE FUNCTION cleave.parts_beside(left_out oid[]) RETURNS text[] LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH tables AS (SELECT relation::oid AS oid FROM cleave.placements WHERE relation <> ALL (left_out))
    SELECT ARRAY(
        SELECT pg_describe_object('pg_class'::regclass, attrelid, attnum) FROM tables JOIN pg_attribute ON attrelid = oid AND attnum > 0 AND NOT attisdropped
        UNION
        SELECT pg_describe_object('pg_class'::regclass, a.attrelid, a.attnum) -- a composite's fields hold data too
        FROM (SELECT DISTINCT atttypid FROM tables JOIN pg_attribute ON attrelid = oid AND atttypid >= 16384) used, cleave.type_parts(used.atttypid) part
        JOIN pg_type t ON t.oid = part AND typrelid <> ALL (left_out) JOIN pg_attribute a ON a.attrelid = typrelid AND a.attnum > 0 AND NOT a.attisdropped
        UNION
        SELECT pg_describe_object(k.tableoid, k.oid, 0)
        FROM (SELECT DISTINCT atttypid FROM tables JOIN pg_attribute ON attrelid = oid AND atttypid >= 16384) used, cleave.type_parts(used.atttypid) part
        JOIN pg_constraint k ON contypid = part
        UNION
        SELECT pg_describe_object(c.tableoid, oid, 0) FROM pg_class c, cleave.meta WHERE first AND relkind = 'm' AND relispopulated AND oid <> ALL (left_out)
        UNION
        SELECT pg_describe_object(classid, objid, 0) FROM tables JOIN pg_depend ON (refclassid, refobjid, deptype) = ('pg_class'::regclass, oid, 'a'))
$$;

-- What a function's text can name. A composite type that has lost a field is no longer the same.
CREATE FUNCTION cleave.nameable() RETURNS jsonb LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(jsonb_agg(DISTINCT jsonb_build_object('schema', nspname, 'name', name, 'called', called, 'fields', fields)), '[]') FROM (
        SELECT relnamespace, relname, false, CASE relkind WHEN 'c' THEN (SELECT count(*) FROM pg_attribute WHERE attrelid = oid AND NOT attisdropped) END
        FROM pg_class WHERE oid >= 16384 AND relkind NOT IN ('i', 'I', 't')
        UNION ALL
        SELECT typnamespace, typname, false, NULL FROM pg_type WHERE oid >= 16384 AND typtype IN ('d', 'r', 'm')
        UNION ALL
        SELECT pronamespace, proname, true, NULL FROM pg_proc WHERE oid >= 16384) o (schema, name, called, fields)
    JOIN pg_namespace n ON n.oid = schema AND nspname <> 'cleave'
$$;

-- A pattern for the names of those of them that are functions, or are not.
CREATE FUNCTION cleave.any_name_of(objects jsonb, called boolean) RETURNS text LANGUAGE sql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
    SELECT coalesce('(?<![.\w$"])(?:' || string_agg(format('(?:"?%s"?\.)?"?%s"?', regexp_replace(schema, '\W', '\\\&', 'g'), regexp_replace(name, '\W', '\\\&', 'g')), '|')
        || ')(?![\w$])', '(?!)')
    FROM jsonb_to_recordset(objects) o (schema text, name text, called boolean) WHERE o.called = $2
$$;

-- The application's functions, with no comments and no messages. Each write or read of a table may run those that are needed.
CREATE FUNCTION cleave.stored_code() RETURNS TABLE (function regprocedure, code text, needed boolean, is_trigger boolean)
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
    WITH RECURSIVE own AS MATERIALIZED (
        SELECT p.oid, lower(nspname) AS schema, lower(proname) AS name, prorettype, regexp_replace(
            regexp_replace(prosrc, '(''[^'']*'')|--[^\n]*|/\*(?:[^*]|\*(?!/))*\*/', '\1 ', 'g'), '\m(raise\s+(?:\w+\s+)?e?|(?:message|detail|hint)\s*:?=\s*e?)(?:''[^'']*''\s*)+', '\1 ', 'gi') AS code
        FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE p.oid >= 16384 AND nspname <> 'cleave' AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))),
    calls AS MATERIALIZED (
        SELECT DISTINCT caller.oid AS caller, callee.oid AS callee
        FROM own caller, regexp_matches(lower(replace(caller.code, '"', '')), '(?:([\w$]+)\.)?([\w$]+)\s*\(', 'g') call
        JOIN own callee ON callee.name = call[2] AND callee.schema = coalesce(call[1], callee.schema)
        UNION SELECT objid, refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = classid),
    reached (oid) AS (
        SELECT refobjid FROM pg_depend d WHERE refclassid = 'pg_proc'::regclass AND classid = ANY ('{pg_trigger,pg_attrdef,pg_constraint,pg_policy,pg_class}'::regclass[])
        UNION SELECT callee FROM reached JOIN calls ON caller = oid)
    SELECT oid, code, oid IN (TABLE reached), prorettype = 'trigger'::regtype FROM own
$$;

-- A function whose text depends on what has been dropped, which the catalog does not record: it takes a type from that, looks it up by name, or calls it.
-- One that no remaining table needs goes with the other side, unless it only borrows a type.
CREATE FUNCTION cleave.dependant_of(gone jsonb) RETURNS text LANGUAGE sql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
    WITH patterns AS MATERIALIZED (
        SELECT named, cleave.any_name_of(gone, true) || '\s*\(' AS calls,
            concat_ws('|', named || '(?:\.[\w$"]+\s*%\s*|\s*%\s*row)type', '::\s*' || named, '\mas\s+' || named || '(?=\s*[)[])',
                '(?:declare|;)\s*(?!truncate|lock|analy|return|table)[\w$"]+\s+(?:constant\s+)?' || named || '(?=\s*(?:[;:=[]|default|not))') AS borrows,
            (SELECT '\mreg(?:class|type)\M|\m(?:pg_get_serial_sequence|has_\w+_privilege|' || string_agg(DISTINCT regexp_replace(proname, '\W', '\\\&', 'g'), '|') || ')\s*\('
                FROM pg_proc WHERE 'regclass'::regtype = ANY (proargtypes) AND pronamespace <> 'cleave'::regnamespace) AS looks_up,
            '\m(?:next|curr|set)val\s*\(\s*''(?!' || named || ''')[\w$."]+''(?:\s*::\s*regclass)?(?=\s*[,)])' AS draws -- from a sequence that stays
        FROM cleave.any_name_of(gone, false) named)
    SELECT min('function ' || function) FROM cleave.stored_code(), patterns
    WHERE CASE WHEN needed THEN code ~* borrows OR code ~* calls OR EXISTS (
            SELECT FROM regexp_split_to_table(regexp_replace(code, '(?<=\w)\s*::\s*regclass\s*::\s*(?:text|name|varchar)|' || draws, '', 'gi'), ';|\m(?:then|loop|begin)\M', 'i') piece
            WHERE piece ~* looks_up AND piece ~* format('''(?:%1$s|\{(?:[^'']*,)?\s*%1$s\s*(?:,[^'']*)?\})''', named))
        ELSE NOT is_trigger AND code ~* borrows AND regexp_replace(code, borrows, '', 'gi') !~* ('\m(?:from|join|into|update|table)\s+(?:only\s+)?' || named) END
$$;

-- Drops them with the views and functions that need them.
CREATE FUNCTION cleave.drop_placeholders(doomed oid[]) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
    before text[] := cleave.parts_beside(doomed);
    one    oid;
    names  jsonb := cleave.nameable();
    lost   text;
BEGIN
    IF EXISTS (SELECT FROM cleave.placements WHERE relation = ANY (doomed) AND cleave.owns(group_id)) THEN
        RAISE 'this store owns tables that would be dropped';
    END IF;
    PERFORM set_config('cleave.relay', 'on', true);
    FOR one IN SELECT oid FROM pg_class WHERE oid = ANY (doomed) AND relkind = 'r' LOOP -- one that a direct client has made is in no group
        EXECUTE format('LOCK ONLY %s', one::regclass);
        IF pg_relation_size(one) > 0 THEN -- a query would run the functions in its indexes
            RAISE dependent_objects_still_exist USING MESSAGE = format('table %s has rows here, and would be dropped; make it through a router, in the right group', one::regclass);
        END IF;
    END LOOP;
    FOREACH one IN ARRAY doomed LOOP
        PERFORM cleave.run_own_ddl(format('DROP %s %s CASCADE', CASE relkind WHEN 'S' THEN 'SEQUENCE' WHEN 'm' THEN 'MATERIALIZED VIEW' ELSE 'TABLE' END, oid::regclass))
        FROM pg_class WHERE oid = one AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, objsubid, deptype) = ('pg_class'::regclass, one, 0, 'i'));
    END LOOP;
    names := (SELECT jsonb_agg(name) FROM (SELECT jsonb_array_elements(names) EXCEPT SELECT jsonb_array_elements(cleave.nameable())) gone (name));
    lost := coalesce((SELECT min(part) FROM (SELECT unnest(before) EXCEPT SELECT unnest(cleave.parts_beside(doomed))) parts (part)), cleave.dependant_of(names));
    IF lost IS NOT NULL THEN
        RAISE dependent_objects_still_exist USING MESSAGE = lost || ' depends on a table on the other side of the group''s border';
    END IF;
END $$;

-- In a store that stays. The first takes the group over, empty, as it does one that has been dropped. It may be rolled back, so it sets no sequence.
CREATE FUNCTION cleave.forget_group(grp int, last_epoch bigint, tables text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.drop_placeholders(array_remove(ARRAY(SELECT to_regclass(unnest(tables))::oid), NULL));
    DELETE FROM cleave.members WHERE group_id = grp;
    DELETE FROM cleave.patterns WHERE group_id = grp;
    DELETE FROM cleave.groups WHERE id = grp;
    IF (SELECT first FROM cleave.meta) THEN
        UPDATE cleave.authority SET state = 'owner', epoch = last_epoch + 1 WHERE group_id = grp;
        UPDATE cleave.catalog SET version = version + 1;
    END IF;
    PERFORM cleave.touch();
END $$;

-- In the store that leaves, before its schema cleave is dropped. It undoes cleave.share_time, for which it spoils cleave.reads_time.
CREATE FUNCTION cleave.keep_own_group() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET check_function_bodies = off
SET extra_float_digits = 3 SET DateStyle = 'ISO' SET IntervalStyle = 'postgres' AS $$
DECLARE
    grp    int;
    shared oid[] := ARRAY(SELECT oid FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace AND cleave.unshared(oid::regprocedure::text) <> oid::regprocedure::text);
    reader record;
    lost   text;
BEGIN
    IF NOT EXISTS (TABLE cleave.dismissals) THEN
        RAISE 'no cluster has released it';
    END IF;
    SELECT DISTINCT group_id INTO STRICT grp FROM cleave.placements WHERE cleave.owns(group_id);
    PERFORM cleave.drop_placeholders(ARRAY(SELECT relation FROM cleave.placements WHERE group_id <> grp));
    PERFORM cleave.run_own_ddl(format('CREATE OR REPLACE FUNCTION cleave.reads_time(tree text) RETURNS boolean LANGUAGE sql RETURN tree ~ %L',
        format(':funcid (%s) ', array_to_string(shared, '|'))));
    FOR reader IN
        SELECT original, trees FROM cleave.time_readers(ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384))
        UNION
        SELECT pg_get_functiondef(p.oid), concat(prosqlbody, proargdefaults) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname !~ '^(pg_|cleave$)' AND cleave.unshared(prosrc) <> prosrc
    LOOP
        PERFORM cleave.define_again(plain, reader.trees) FROM cleave.unshared(reader.original) plain WHERE plain <> reader.original;
    END LOOP;
    lost := (SELECT min(object) FROM pg_depend, pg_describe_object(classid, objid, 0) object
        WHERE refclassid = 'pg_proc'::regclass AND refobjid = ANY (shared) AND object !~ '^function cleave[._]');
    IF lost IS NOT NULL THEN
        RAISE dependent_objects_still_exist USING MESSAGE = lost || ' needs cleave''s clock; drop it, and make it again afterwards';
    END IF;
    PERFORM cleave.release_moddatetime();
    PERFORM cleave.release_built_ins();
END $$;

REVOKE ALL ON FUNCTION cleave.parts_beside, cleave.nameable, cleave.any_name_of, cleave.stored_code, cleave.dependant_of,
    cleave.drop_placeholders, cleave.forget_group, cleave.keep_own_group FROM PUBLIC;

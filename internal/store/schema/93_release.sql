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

-- A function whose text takes a type from one of these tables, which the catalog does not record. One that also uses
-- their rows, or is the function of no trigger that stays, goes with them.
CREATE FUNCTION cleave.borrower_of(doomed oid[]) RETURNS text LANGUAGE sql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
    WITH tables (named) AS (
        SELECT '(?<![.\w$"])(?:' || string_agg(format('(?:"?%s"?\.)?"?%s"?', regexp_replace(nspname, '\W', '\\\&', 'g'), regexp_replace(relname, '\W', '\\\&', 'g')), '|') || ')(?![\w$])'
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (doomed) AND relkind <> 'S')
    SELECT min('function ' || p.oid::regprocedure) FROM pg_proc p, tables, regexp_replace(prosrc, '(''[^'']*'')|--[^\n]*|/\*(?:[^*]|\*(?!/))*\*/', '\1 ', 'g') code,
        regexp_replace(code, concat_ws('|', named || '(?:\.[\w$"]+\s*%\s*|\s*%\s*row)type', '::\s*' || named, '\mas\s+' || named || '(?=\s*[)[])',
        '(?:declare|;)\s*(?!truncate|lock|analy|return|table)[\w$"]+\s+(?:constant\s+)?' || named || '(?=\s*(?:[;:=[]|default|not))'), '', 'gi') rest
    WHERE p.oid >= 16384 AND pronamespace <> 'cleave'::regnamespace AND rest <> code
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
        AND CASE WHEN prorettype = 'trigger'::regtype THEN EXISTS (SELECT FROM pg_trigger WHERE tgfoid = p.oid AND tgrelid <> ALL (doomed))
            ELSE rest !~* ('\m(?:from|join|into|update|table)\s+(?:only\s+)?' || named) END
$$;

-- Drops them with the views and functions that need them.
CREATE FUNCTION cleave.drop_placeholders(doomed oid[]) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
    before text[] := cleave.parts_beside(doomed);
    one    oid;
    lost   text := cleave.borrower_of(doomed);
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
    lost := (SELECT coalesce(min(part), lost) FROM (SELECT unnest(before) EXCEPT SELECT unnest(cleave.parts_beside(doomed))) parts (part));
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
    PERFORM cleave.release_built_ins();
END $$;

REVOKE ALL ON FUNCTION cleave.parts_beside, cleave.borrower_of, cleave.drop_placeholders, cleave.forget_group, cleave.keep_own_group FROM PUBLIC;

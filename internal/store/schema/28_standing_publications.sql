-- PostgreSQL cannot leave a table out of a publication of all tables or of a schema. But cleave's own tables must be left out, and so must
-- a group that has gone. So the first becomes a list of schemas, and the second a list of tables, and cleave keeps those up to date.

-- Those that were FOR ALL TABLES.
CREATE TABLE cleave.whole_publications (publication oid PRIMARY KEY);

CREATE TABLE cleave.listed_schemas (
    publication oid,
    schema      oid,                         -- 0 for all
    only_group  int,                         -- if the publication came with that group
    gone        int[] NOT NULL DEFAULT '{}', -- the groups that another publication has taken over
    added       oid[] NOT NULL DEFAULT '{}', -- the tables that it lists only for being in the schema
    family      text  NOT NULL,              -- shared by the publications that flips have made of one; only one of them may have a table
    PRIMARY KEY (publication, schema)
);

-- A table's group, also at the end of the DDL that has detached it or given it a parent.
CREATE FUNCTION cleave.coming_group(rel oid) RETURNS int LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce((SELECT nullif(group_id, 0) FROM cleave.placements WHERE relation = rel),
        (SELECT min(group_id) FROM cleave.placed WHERE relation = ANY (rel || ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = rel))), 0)
$$;

-- What those publications lack, as ALTER PUBLICATION would add it.
CREATE VIEW cleave.unpublished AS
SELECT publication, n.oid AS schema, 0::oid AS relation, format('TABLES IN SCHEMA %I', nspname) AS object
FROM cleave.whole_publications w, pg_namespace n
WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cleave')
    AND (publication, n.oid) NOT IN (SELECT pnpubid, pnnspid FROM pg_publication_namespace UNION ALL SELECT l.publication, schema FROM cleave.listed_schemas l)
UNION ALL
SELECT DISTINCT ON (family, c.oid) publication, schema, c.oid, format('TABLE ONLY %I.%I', nspname, relname)
FROM cleave.listed_schemas l JOIN pg_class c ON schema IN (relnamespace, 0) AND relkind IN ('r', 'p') AND relpersistence = 'p'
JOIN pg_namespace n ON n.oid = relnamespace AND nspname NOT IN ('pg_catalog', 'information_schema', 'cleave')
WHERE CASE WHEN NOT EXISTS (SELECT FROM pg_publication_rel JOIN cleave.listed_schemas kin ON kin.publication = prpubid WHERE (kin.family, prrelid) = (l.family, c.oid))
        AND NOT (relispartition AND schema IN (0, (SELECT relnamespace FROM pg_class WHERE oid = pg_partition_root(c.oid))))
    THEN (SELECT cleave.owns(grp) AND grp <> ALL (gone) AND (grp = coalesce(only_group, grp)
        OR EXISTS (SELECT FROM pg_publication_rel JOIN cleave.placed ON relation = prrelid WHERE prpubid = l.publication AND group_id = grp)) FROM cleave.coming_group(c.oid) grp) END;

CREATE FUNCTION cleave.alter_publication(publication oid, change text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.hush_capture(true), cleave.run_own_ddl(format('ALTER PUBLICATION %I %s', pubname, change)), cleave.hush_capture(false)
    FROM pg_publication WHERE oid = publication;
END $$;

CREATE FUNCTION cleave.fill_publications() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    change record;
BEGIN
    DELETE FROM cleave.whole_publications WHERE publication NOT IN (SELECT oid FROM pg_publication);
    DELETE FROM cleave.listed_schemas WHERE publication NOT IN (SELECT oid FROM pg_publication);
    PERFORM cleave.list_schemas_of(grp, publication) FROM (SELECT DISTINCT publication, unnest(gone) grp FROM cleave.listed_schemas) g; -- a table may have changed its schema
    FOR change IN SELECT publication, schema, prrelid FROM cleave.listed_schemas
        JOIN pg_publication_rel ON prpubid = publication JOIN pg_class c ON c.oid = prrelid WHERE schema NOT IN (relnamespace, 0) AND prrelid = ANY (added)
    LOOP
        PERFORM cleave.alter_publication(change.publication, 'DROP TABLE ONLY ' || change.prrelid::regclass);
        UPDATE cleave.listed_schemas SET added = array_remove(added, change.prrelid) WHERE (publication, schema) = (change.publication, change.schema);
    END LOOP;
    FOR change IN SELECT publication, schema, array_agg(relation) AS relations, string_agg(object, ', ') AS objects FROM cleave.unpublished GROUP BY 1, 2 LOOP
        PERFORM cleave.alter_publication(change.publication, 'ADD ' || change.objects);
        UPDATE cleave.listed_schemas SET added = added || change.relations WHERE (publication, schema) = (change.publication, change.schema);
    END LOOP;
END $$;

-- Refuses to put another store's table in a published schema, unless the publication was carried there, or a forced flip has left it behind already.
CREATE FUNCTION cleave.refuse_unfed_tables() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    put record;
BEGIN
    FOR put IN SELECT c.oid::regclass AS relation, publication, cleave.coming_group(c.oid) AS grp FROM pg_event_trigger_ddl_commands() e
        JOIN pg_class c ON (e.classid, e.objid) = (c.tableoid, c.oid) AND relkind IN ('r', 'p') AND relpersistence = 'p'
        JOIN pg_depend d ON (d.classid, d.objid, refclassid) = (e.classid, e.objid, 'pg_namespace'::regclass) AND cleave.is_recent(d.xmin)
        JOIN (SELECT pnpubid, pnnspid FROM pg_publication_namespace UNION SELECT publication, schema FROM cleave.listed_schemas WHERE only_group IS NULL) s (publication, schema)
            ON schema = relnamespace
    LOOP
        CONTINUE WHEN put.grp = 0 OR cleave.owns(put.grp) OR EXISTS (SELECT FROM cleave.listed_schemas WHERE publication = put.publication AND put.grp = ANY (gone));
        IF NOT EXISTS (SELECT FROM pg_publication p, pg_get_publication_tables(pubname) t JOIN cleave.placements ON relation = t.relid
            WHERE p.oid = put.publication AND group_id = put.grp AND put.relation NOT IN (relation, coalesce(pg_partition_root(relation), relation)))
        THEN
            RAISE feature_not_supported USING MESSAGE = format('table %s lives in another store, so the publication of its schema would get none of its changes', put.relation), -- unsupported.NotOwned
                HINT = 'Use a schema that is not published, and publish the table in the store that owns it.';
        END IF;
    END LOOP;
END $$;

-- A CREATE TABLE AS has written its rows before a list can have the table. So they are taken out, and put in again once it does.
CREATE FUNCTION cleave.publish_first_rows(rel regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    written refcursor;
    one     record;
BEGIN
    IF pg_relation_size(rel) = 0 OR NOT EXISTS (SELECT FROM cleave.unpublished JOIN pg_publication p ON p.oid = publication WHERE relation = rel) THEN
        RETURN;
    ELSIF EXISTS (SELECT FROM pg_class c JOIN pg_publication_namespace ON pnnspid = relnamespace WHERE c.oid = rel)
        OR (SELECT relhastriggers OR relhasrules OR relhasindex OR relhassubclass OR relrowsecurity OR relchecks > 0 FROM pg_class WHERE oid = rel)
        OR EXISTS (SELECT FROM pg_attrdef WHERE adrelid = rel UNION ALL SELECT FROM pg_statistic_ext WHERE stxrelid = rel) -- code, which must not get these rights
    THEN
        RAISE feature_not_supported USING MESSAGE = format('a publication of table %s would not get its first rows', rel), -- unsupported.Unpublished
            HINT = 'Make it WITH NO DATA, and then insert them.';
    END IF;
    OPEN written FOR EXECUTE format('SELECT coalesce(t.*) AS whole FROM %s t', rel);
    EXECUTE format('DELETE FROM %s', rel);
    PERFORM cleave.fill_publications();
    LOOP
        FETCH written INTO one;
        EXIT WHEN NOT FOUND;
        EXECUTE format('INSERT INTO %s SELECT ($1).*', rel) USING one.whole;
    END LOOP;
    CLOSE written;
END $$;

-- The name that an identifier stands for. Unlike parse_ident, it takes any text.
CREATE FUNCTION cleave.name_of(identifier text) RETURNS name LANGUAGE sql IMMUTABLE
RETURN CASE WHEN identifier ^@ '"' THEN replace(left(substr(identifier, 2), -1), '""', '"') ELSE lower(identifier COLLATE "C") END::name;

-- PostgreSQL refuses SET UNLOGGED for a table that a publication lists. So one that is listed only for being in its schema is taken out first.
-- Nothing but its text tells what a command is about to alter. After a wrong guess, cleave.follow_publications lists the table again.
CREATE FUNCTION cleave.unlist_before_unlogging() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    word    CONSTANT text := '(?:"(?:[^"]|"")+"|[^\s"''.;,*()]+)';
    command text;
    listed  record;
BEGIN
    IF NOT EXISTS (SELECT FROM cleave.listed_schemas) OR cleave.is_hushed() OR cleave.is_relay() THEN
        RETURN;
    END IF;
    command := concat(current_query(), ';', cleave.call_stack());
    IF command !~* 'unlogged' THEN
        RETURN;
    END IF;
    FOR listed IN SELECT DISTINCT publication, schema, prrelid
        FROM regexp_matches(regexp_replace(command, '/\*(?:[^*]|\*+[^*/])*\*+/|--[^\n]*', ' ', 'g'),
            format('\malter\s+table\s*(?:if\s+exists\M\s*)?(?:only\M[\s(]*)?(?:(%1$s)\s*\.\s*)*(%1$s)[^;]*\mset\s+unlogged\M', word), 'gi') named
        JOIN pg_class c ON relname = cleave.name_of(named[2]) JOIN pg_namespace n ON n.oid = relnamespace AND nspname = coalesce(cleave.name_of(named[1]), nspname)
        JOIN cleave.listed_schemas ON c.oid = ANY (added) JOIN pg_publication_rel ON (prpubid, prrelid) = (publication, c.oid)
        WHERE cleave.owns(cleave.coming_group(c.oid))
    LOOP
        PERFORM cleave.alter_publication(listed.publication, 'DROP TABLE ONLY ' || listed.prrelid::regclass);
        UPDATE cleave.listed_schemas SET added = array_remove(added, listed.prrelid) WHERE (publication, schema) = (listed.publication, listed.schema);
    END LOOP;
END $$;

CREATE FUNCTION cleave.follow_publications() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM cleave.whole_publications UNION ALL SELECT FROM cleave.listed_schemas UNION ALL SELECT FROM pg_publication_namespace) THEN
        RETURN;
    ELSIF cleave.is_hushed() OR cleave.is_relay() THEN
        RETURN;
    END IF;
    IF TG_TAG = 'ALTER PUBLICATION' AND EXISTS (SELECT FROM cleave.unpublished JOIN pg_publication p ON p.oid = publication) THEN
        RAISE feature_not_supported USING MESSAGE = 'this publication stands for all tables, or for all of a schema, so nothing can be taken out of it', -- unsupported.Publication
            HINT = 'Make another with the tables that you want.';
    END IF;
    PERFORM cleave.publish_first_rows(objid) FROM pg_event_trigger_ddl_commands() WHERE command_tag IN ('CREATE TABLE AS', 'SELECT INTO');
    PERFORM cleave.refuse_unfed_tables(), cleave.fill_publications();
END $$;

-- Has each publication of a schema that holds one of a group's tables list that schema's tables instead, from the next cleave.fill_publications.
-- If one is given, the group has left it, and no other is changed.
CREATE FUNCTION cleave.list_schemas_of(grp int, left_one oid DEFAULT NULL) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    listed record;
BEGIN
    FOR listed IN INSERT INTO cleave.listed_schemas (publication, schema, gone, family)
        SELECT pnpubid, pnnspid, CASE WHEN left_one IS NULL THEN '{}' ELSE ARRAY[grp] END,
            coalesce((SELECT min(family) FROM cleave.listed_schemas WHERE publication = pnpubid), (SELECT store || ' ' || pnpubid FROM cleave.meta))
        FROM pg_publication_namespace WHERE pnpubid = coalesce(left_one, pnpubid) AND pnnspid IN (SELECT relnamespace FROM pg_class WHERE relkind IN ('r', 'p')
            AND oid IN (SELECT relation FROM cleave.placements WHERE group_id = grp UNION SELECT inhrelid FROM pg_inherits JOIN cleave.placed ON relation = inhparent WHERE group_id = grp))
        ON CONFLICT (publication, schema) DO UPDATE SET only_group = NULL, gone = excluded.gone RETURNING *
    LOOP
        PERFORM cleave.alter_publication(listed.publication, 'DROP TABLES IN SCHEMA ' || listed.schema::regnamespace);
        PERFORM cleave.alter_publication(prpubid, 'DROP TABLE ONLY ' || prrelid::regclass) FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
        WHERE (prpubid, relnamespace) = (listed.publication, listed.schema) AND prqual IS NOT NULL; -- beside its schema, a row filter had no effect
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION cleave.name_of, cleave.publish_first_rows, cleave.refuse_unfed_tables, cleave.coming_group, cleave.alter_publication, cleave.fill_publications, cleave.list_schemas_of FROM PUBLIC;

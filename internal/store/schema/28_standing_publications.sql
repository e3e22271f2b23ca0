-- PostgreSQL cannot leave a table out of a publication of all tables or of a schema. But cleave's own tables must be left out, and so must
-- a group that has gone. So the first becomes a list of schemas, and the second a list of tables, and cleave keeps those up to date.

-- Those that were FOR ALL TABLES.
CREATE TABLE cleave.whole_publications (publication oid PRIMARY KEY);

CREATE TABLE cleave.listed_schemas (
    publication oid,
    schema      oid,
    only_group  int,                         -- if the publication came with that group
    gone        int[] NOT NULL DEFAULT '{}', -- the groups that another publication has taken over
    added       oid[] NOT NULL DEFAULT '{}', -- the tables that it lists only for being in the schema
    PRIMARY KEY (publication, schema)
);

-- What those publications lack, as ALTER PUBLICATION would add it.
CREATE VIEW cleave.unpublished AS
SELECT publication, n.oid AS schema, 0::oid AS relation, format('TABLES IN SCHEMA %I', nspname) AS object
FROM cleave.whole_publications w, pg_namespace n
WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cleave')
    AND (publication, n.oid) NOT IN (SELECT pnpubid, pnnspid FROM pg_publication_namespace UNION ALL SELECT l.publication, schema FROM cleave.listed_schemas l)
UNION ALL
SELECT publication, schema, c.oid, format('TABLE ONLY %s.%I', schema::regnamespace, relname)
FROM cleave.listed_schemas l JOIN pg_class c ON relnamespace = schema AND relkind IN ('r', 'p') AND relpersistence = 'p'
WHERE CASE WHEN NOT EXISTS (SELECT FROM pg_publication_rel WHERE (prpubid, prrelid) = (publication, c.oid))
        AND NOT (relispartition AND (SELECT relnamespace FROM pg_class WHERE oid = pg_partition_root(c.oid)) = schema)
    THEN (SELECT cleave.owns(grp) AND grp <> ALL (gone) AND grp = coalesce(only_group, grp)
        FROM coalesce((SELECT group_id FROM cleave.placements WHERE relation = c.oid), 0) grp) END;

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
    FOR change IN SELECT publication, schema, prrelid FROM cleave.listed_schemas
        JOIN pg_publication_rel ON prpubid = publication JOIN pg_class c ON c.oid = prrelid WHERE relnamespace <> schema AND prrelid = ANY (added)
    LOOP
        PERFORM cleave.alter_publication(change.publication, 'DROP TABLE ONLY ' || change.prrelid::regclass);
        UPDATE cleave.listed_schemas SET added = array_remove(added, change.prrelid) WHERE (publication, schema) = (change.publication, change.schema);
    END LOOP;
    FOR change IN SELECT publication, schema, array_agg(relation) AS relations, string_agg(object, ', ') AS objects FROM cleave.unpublished GROUP BY 1, 2 LOOP
        PERFORM cleave.alter_publication(change.publication, 'ADD ' || change.objects);
        UPDATE cleave.listed_schemas SET added = added || change.relations WHERE (publication, schema) = (change.publication, change.schema);
    END LOOP;
END $$;

CREATE FUNCTION cleave.follow_publications() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM cleave.whole_publications UNION ALL SELECT FROM cleave.listed_schemas) THEN
        RETURN;
    ELSIF cleave.is_hushed() OR cleave.is_relay() THEN
        RETURN;
    END IF;
    IF TG_TAG = 'ALTER PUBLICATION' AND EXISTS (SELECT FROM cleave.unpublished JOIN pg_publication p ON p.oid = publication) THEN
        RAISE feature_not_supported USING MESSAGE = 'this publication stands for all tables, or for all of a schema, so nothing can be taken out of it',
            HINT = 'Make another with the tables that you want.';
    END IF;
    PERFORM cleave.fill_publications();
END $$;

-- Has each publication of a schema that holds one of a group's tables list that schema's tables instead.
CREATE FUNCTION cleave.list_schemas_of(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    listed record;
BEGIN
    FOR listed IN INSERT INTO cleave.listed_schemas SELECT pnpubid, pnnspid FROM pg_publication_namespace
        WHERE pnnspid IN (SELECT relnamespace FROM cleave.placements JOIN pg_class c ON c.oid = relation WHERE group_id = grp AND kind IN ('r', 'p'))
        ON CONFLICT (publication, schema) DO UPDATE SET only_group = NULL, gone = DEFAULT RETURNING *
    LOOP
        PERFORM cleave.alter_publication(listed.publication, 'DROP TABLES IN SCHEMA ' || listed.schema::regnamespace);
        PERFORM cleave.alter_publication(prpubid, 'DROP TABLE ONLY ' || prrelid::regclass) FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
        WHERE (prpubid, relnamespace) = (listed.publication, listed.schema) AND prqual IS NOT NULL; -- beside its schema, a row filter had no effect
    END LOOP;
    PERFORM cleave.fill_publications();
END $$;

REVOKE ALL ON FUNCTION cleave.alter_publication, cleave.fill_publications, cleave.list_schemas_of FROM PUBLIC;

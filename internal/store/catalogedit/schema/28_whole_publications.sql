-- No command changes whether a publication is FOR ALL TABLES.

CREATE FUNCTION cleave.narrow_publications() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    WITH narrowed AS (UPDATE pg_publication SET puballtables = false WHERE puballtables RETURNING oid)
    INSERT INTO cleave.whole_publications TABLE narrowed;
    PERFORM cleave.fill_publications() WHERE FOUND;
END $$;

-- Gives back their form to those that no flip has divided.
CREATE FUNCTION cleave.widen_publications() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    listed record;
BEGIN
    FOR listed IN DELETE FROM cleave.listed_schemas WHERE only_group IS NULL AND gone = '{}' RETURNING * LOOP
        PERFORM cleave.alter_publication(prpubid, 'DROP TABLE ONLY ' || prrelid::regclass)
        FROM pg_publication_rel WHERE prpubid = listed.publication AND prrelid = ANY (listed.added);
        PERFORM cleave.alter_publication(listed.publication, format('ADD TABLES IN SCHEMA %I', nspname)) FROM pg_namespace WHERE oid = listed.schema;
    END LOOP;
    FOR listed IN DELETE FROM cleave.whole_publications WHERE publication NOT IN (SELECT publication FROM cleave.listed_schemas) RETURNING * LOOP
        PERFORM cleave.alter_publication(pnpubid, 'DROP TABLES IN SCHEMA ' || pnnspid::regnamespace) FROM pg_publication_namespace WHERE pnpubid = listed.publication;
        UPDATE pg_publication SET puballtables = true WHERE oid = listed.publication;
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION cleave.narrow_publications, cleave.widen_publications FROM PUBLIC;

-- PostgreSQL runs a key's action under the settings in force where the parent was removed, which a function may have changed since.
-- So where a router has named some in cleave.key_watch, each removal records their values.

CREATE FUNCTION cleave.watched_settings() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT pg_catalog.jsonb_object_agg(name, coalesce(pg_catalog.current_setting(name, true), ''))
        FROM pg_catalog.unnest(pg_catalog.current_setting('cleave.key_watch')::pg_catalog.text[]) name);
END $$;

-- Gives those of the named settings that differ their recorded values, as the caller. With none, it takes that back.
CREATE FUNCTION cleave.swap_settings(names text[], recorded jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    name   pg_catalog.text;
    own    pg_catalog.text;
    wanted pg_catalog.text;
    before pg_catalog.text[] := '{}';
BEGIN
    recorded := coalesce(recorded, nullif(pg_catalog.current_setting('cleave.key_swapped', true), '')::pg_catalog.jsonb);
    FOREACH name IN ARRAY names LOOP
        own := coalesce(pg_catalog.current_setting(name, true), '');
        wanted := pg_catalog.jsonb_object_field_text(recorded, name);
        IF wanted OPERATOR(pg_catalog.<>) own THEN
            before := pg_catalog.array_cat(before, ARRAY[name, own]);
            PERFORM pg_catalog.set_config(name, wanted, true);
        END IF;
    END LOOP;
    PERFORM pg_catalog.set_config('cleave.key_swapped', pg_catalog.jsonb_object(before)::pg_catalog.text, true),
        pg_catalog.set_config('cleave.key_watch', names::pg_catalog.text, true); -- for the parents that the action removes
END $$;

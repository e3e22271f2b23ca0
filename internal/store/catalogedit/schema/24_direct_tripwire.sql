-- A backend forgets a placeholder when the command that looked at it ends. A suspended portal's has not ended, so a COPY TO that follows it
-- at once finds the table open. Such a look therefore leaves a cursor on this table, and a decoy for it. Whichever command ends next then has to
-- open it anew, before its client is answered, and that fails if the command is such a COPY.
CREATE TABLE cleave.tripwire ();

CREATE FUNCTION cleave.trip() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF cleave.bare_words(current_query()) ~* '^[\s;]*copy\M' THEN
        PERFORM cleave.refuse(group_id) FROM cleave.locked_placeholders() WHERE NOT open;
    END IF;
END $$;

-- Returns the tables that need a decoy for it. DDL is never suspended, and nor is a simple query, whose portal is not listed.
CREATE FUNCTION cleave.hold_tripwire() RETURNS oid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    wire refcursor := 'cleave_tripwire';
BEGIN
    IF NOT EXISTS (SELECT FROM pg_cursor() WHERE statement = current_query()) OR cleave.is_upkeep(cleave.bare_words(current_query())) THEN
        RETURN '{}';
    ELSIF NOT EXISTS (SELECT FROM pg_cursor() WHERE name = wire::text) THEN
        OPEN wire FOR TABLE cleave.tripwire;
    END IF;
    RETURN ARRAY['cleave.tripwire'::regclass::oid];
END $$;

-- The table has its method only while the store has placeholders, since pg_upgrade could not carry that.
CREATE FUNCTION cleave.set_tripwire() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    wired  constant oid := 9994;
    method oid := CASE WHEN EXISTS (SELECT FROM pg_class WHERE relam = ANY (ARRAY(SELECT guard FROM cleave.guard_methods)))
        THEN wired ELSE (SELECT oid FROM pg_am WHERE amname = 'heap') END;
BEGIN
    IF NOT EXISTS (SELECT FROM pg_am WHERE oid = method) THEN
        PERFORM cleave.add_helpers($ddl$
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_heap() RETURNS bigint LANGUAGE internal AS 'heap_tableam_handler';
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_trip() RETURNS bigint LANGUAGE plpgsql AS $body$
            BEGIN
                PERFORM cleave.trip();
                RETURN pg_catalog.cleave_own_heap();
            END $body$;
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_tripwire() RETURNS bigint LANGUAGE sql SECURITY DEFINER RETURN CASE
                WHEN current_setting('cleave.reopening', true) <> '' AND current_query() ~* '\mcopy\M' THEN cleave_own_trip() ELSE cleave_own_heap() END $ddl$);
        INSERT INTO pg_am VALUES (wired, 'cleave_tripwire', to_regproc('cleave_own_tripwire'), 't');
    END IF;
    UPDATE pg_class SET relam = method WHERE oid = 'cleave.tripwire'::regclass AND relam <> method;
END $$;

REVOKE ALL ON FUNCTION cleave.trip, cleave.hold_tripwire, cleave.set_tripwire FROM PUBLIC;

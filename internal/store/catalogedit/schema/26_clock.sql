-- PostgreSQL cannot be told a transaction's time. So the built-in functions that give it get a body, which reads what a router has
-- set, or else the store's own. That reaches every caller, and changes no definition of the application's.

CREATE FUNCTION cleave.share_clock() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.has_body('now()') OR NOT cleave.is_superuser() THEN
        RETURN;
    ELSIF cleave.claim_built_in('now()') THEN
        PERFORM cleave.add_helpers($ddl$
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_time(setting text) RETURNS timestamptz LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER
            AS 'BEGIN RETURN cleave.signed_time(setting); END' $ddl$);
        PERFORM cleave.give_body(built_in, format('SELECT CASE WHEN pg_catalog.current_setting(%L, true) OPERATOR(pg_catalog.<>) '''' '
            'THEN pg_catalog.cleave_time(pg_catalog.current_setting(%1$L)) ELSE pg_catalog.%s END', setting, built_in), lax => true)
        FROM (VALUES ('now()'::regprocedure, 'cleave.now'), ('transaction_timestamp()', 'cleave.now'), ('statement_timestamp()', 'cleave.statement')) v (built_in, setting);
        PERFORM cleave.replan();
    END IF;
END $$;

CREATE VIEW cleave.time_types AS
SELECT oid, typname, typinput, (typname || '_in')::regproc AS usual FROM pg_type
WHERE oid IN ('date'::regtype, 'time'::regtype, 'timetz'::regtype, 'timestamp'::regtype, 'timestamptz'::regtype);

-- Has the time types read 'now' and its like as that time too, wherever the text comes from. Their input functions can then no longer
-- report a bad value softly, as for pg_input_is_valid. So this waits until stored code is seen to need it.
--
-- A type calls its input function by the OID, which passes any body by. So it gets a helper in that function's place.
-- PL/pgSQL takes no cstring, so its address passes as a bigint. Only their owner may call the helpers that take one.
CREATE FUNCTION cleave.share_time_words() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.share_clock();
    PERFORM FROM pg_type WHERE oid = 'date'::regtype AND typinput = 'date_in'::regproc FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM cleave.add_helpers($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_cstring(bigint) RETURNS text LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'textin';
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_spelled(text) RETURNS text LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $body$
        BEGIN
            IF pg_catalog.current_setting('cleave.now', true) OPERATOR(pg_catalog.<>) '' AND $1 COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) 'now|day|tomorrow' THEN
                RETURN cleave.spelled($1, pg_catalog.now());
            END IF;
            RETURN $1;
        END $body$ $ddl$);
    PERFORM cleave.give_body(usual::oid, format('SELECT pg_catalog.%s(pg_catalog.textout(pg_catalog.cleave_spelled(pg_catalog.textin($1)))%s)', usual, rest)),
        cleave.add_helpers(format('CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_%1$s(bigint, oid, int) RETURNS %2$s LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE '
            'SECURITY DEFINER AS ''BEGIN RETURN pg_catalog.%1$s(pg_catalog.textout(pg_catalog.cleave_own_cstring($1))%3$s); END''', usual, oid::regtype, rest))
    FROM cleave.time_types, coalesce(CASE WHEN typname <> 'date' THEN ', $2, $3' END, '') rest;
    PERFORM cleave.replan();
    UPDATE pg_type t SET typinput = ('cleave_own_' || usual)::regproc FROM cleave.time_types hooked WHERE hooked.oid = t.oid;
END $$;

CREATE FUNCTION cleave.release_time_words() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM cleave.time_types WHERE typinput <> usual) THEN
        UPDATE pg_type t SET typinput = usual FROM cleave.time_types hooked WHERE hooked.oid = t.oid;
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.share_clock, cleave.share_time_words, cleave.release_time_words FROM PUBLIC;

-- cleave's own DDL is no part of the application's schema, so the application's event triggers must not fire for it.
-- They do not in the replica role, which only a superuser may take. These are the ways into that DDL.
--
-- Taking that role discards all of the connection's plans, so none of these may be called just to find nothing to do.
CREATE FUNCTION cleave.spare_event_triggers() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    entry regprocedure;
BEGIN
    FOR entry IN SELECT oid FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace AND proname IN (
        'run_own_ddl', 'repair', 'regroup_sequence', 'drop_plans', 'follow_ddl', 'build_stand_in', 'remove_stand_in', 'lift_stand_in',
        'align_key_triggers', 'enable_native_triggers', 'join_group', 'reference_rows', 'replay_ddl')
    LOOP
        EXECUTE format('ALTER FUNCTION %s SET session_replication_role = replica', entry);
    END LOOP;
END $$;

CREATE FUNCTION cleave.run_own_ddl(statements text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE statements;
END $$;

REVOKE ALL ON FUNCTION cleave.spare_event_triggers, cleave.run_own_ddl FROM PUBLIC;

-- Only a row's trigger can be declared deferrable, and a row gives its transaction an id. PostgreSQL defers a statement's just as well,
-- so this makes one that heads a round. See 29_rounds.sql. It is internal, so that no dump has it.
CREATE FUNCTION cleave.add_empty_head() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.is_superuser() AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = ('cleave.rounds'::regclass, 'cleave_head')) THEN
        PERFORM cleave.run_own_ddl('CREATE TRIGGER cleave_head AFTER UPDATE ON cleave.rounds EXECUTE FUNCTION cleave.begin_round()');
        UPDATE pg_trigger t SET tgisinternal = true, tgenabled = 'A', tgdeferrable = true, tginitdeferred = true, tgconstraint = k.oid
        FROM pg_constraint k WHERE (t.tgrelid, t.tgname, k.conrelid, k.conname) = ('cleave.rounds'::regclass, 'cleave_head', t.tgrelid, 'head');
    END IF;
END $$;
REVOKE ALL ON FUNCTION cleave.add_empty_head FROM PUBLIC;

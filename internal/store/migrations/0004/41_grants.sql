-- An event trigger has GRANT and REVOKE take turns with the relay.
DROP FUNCTION IF EXISTS cleave.begin_grant;

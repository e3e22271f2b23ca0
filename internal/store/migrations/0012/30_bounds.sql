DROP FUNCTION IF EXISTS cleave.may_subscribe();

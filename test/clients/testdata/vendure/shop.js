// Runs an unmodified Vendure against the database in libpq's environment variables, and shops in it over its own API.
//
//   node shop.js setup        creates the schema and a catalogue, and places one order
//   node shop.js shop N       N shoppers check out until SIGINT; it then prints a line of JSON
// @ts-check
process.env.VENDURE_DISABLE_TELEMETRY = 'true';

const { randomUUID } = require('node:crypto');
const vendure = require('@vendure/core');
const { populate } = require('@vendure/core/cli');

const variants = 4;

/** @type {(synchronize: boolean) => import('@vendure/core').VendureConfig} */
const config = (synchronize) => ({
  apiOptions: { hostname: '127.0.0.1', port: 0 },
  authOptions: { tokenMethod: 'bearer' },
  dbConnectionOptions: { type: 'postgres', database: process.env.PGDATABASE, synchronize },
  paymentOptions: { paymentMethodHandlers: [vendure.dummyPaymentHandler] },
  logger: new vendure.DefaultLogger({ level: vendure.LogLevel.Error }),
});

/** @type {import('@vendure/core').InitialData} */
const initialData = {
  defaultLanguage: vendure.LanguageCode.en,
  defaultZone: 'Europe',
  countries: [{ code: 'NO', name: 'Norway', zone: 'Europe' }],
  taxRates: [{ name: 'standard', percentage: 25 }],
  shippingMethods: [{ name: 'Post', price: 500 }],
  paymentMethods: [{ name: 'card', handler: { code: 'dummy-payment-handler', arguments: [{ name: 'automaticSettle', value: 'true' }] } }],
  collections: [],
};

/**
 * Places an order of two lines as a new guest, and returns how many milliseconds each request took.
 * @param {string} url
 * @param {number} n
 * @returns {Promise<number[]>}
 */
async function checkout(url, n) {
  /** @type {Record<string, string>} */
  const headers = { 'content-type': 'application/json' };
  /** @type {number[]} */
  const waits = [];
  /** @type {(mutation: string) => Promise<{state: string, totalQuantity: number}>} */
  const send = async (mutation) => {
    const start = performance.now();
    const selection = '{ ... on Order { code state totalQuantity totalWithTax lines { quantity productVariant { name } } payments { state } } }';
    const response = await fetch(url, { method: 'POST', headers, body: JSON.stringify({ query: `mutation { order: ${mutation} ${selection} }` }) });
    const body = await response.json();
    const wait = performance.now() - start;
    waits.push(wait);
    if (wait >= 2000) {
      console.warn(`${new Date().toISOString()}: ${mutation.split('(')[0]} took ${Math.round(wait)} ms`);
    }
    if (body.errors || !body.data.order.state) {
      throw new Error(`${mutation}: ${JSON.stringify(body)}`);
    }
    headers.authorization ??= `Bearer ${response.headers.get('vendure-auth-token')}`;
    return body.data.order;
  };
  // Every order names its variants in rising order, or two could deadlock in one PostgreSQL as well.
  const first = 1 + (n % (variants - 1));
  await send(`addItemToOrder(productVariantId: ${first}, quantity: 1)`);
  await send(`addItemToOrder(productVariantId: ${first + 1}, quantity: 2)`);
  await send(`setCustomerForOrder(input: {emailAddress: "${randomUUID()}@example.com", firstName: "A", lastName: "B"})`);
  await send('setOrderShippingAddress(input: {streetLine1: "1 Street", countryCode: "NO"})');
  await send('setOrderShippingMethod(shippingMethodId: [1])');
  await send('transitionOrderToState(state: "ArrangingPayment")');
  const order = await send('addPaymentToOrder(input: {method: "card", metadata: {}})');
  if (order.state !== 'PaymentSettled' || order.totalQuantity !== 3) {
    throw new Error(`the order ended as ${JSON.stringify(order)}`);
  }
  return waits;
}

/** @type {(app: import('@nestjs/common').INestApplication) => Promise<string>} */
const shopAPI = async (app) => `${await app.getUrl()}/shop-api`;

async function setup() {
  const app = await populate(() => vendure.bootstrap(config(true)), initialData, `${__dirname}/products.csv`);
  await checkout(await shopAPI(app), 0);
  await app.close();
}

/** @param {number} shoppers */
async function shop(shoppers) {
  const app = await vendure.bootstrap(config(false));
  const url = await shopAPI(app);
  let open = true;
  process.removeAllListeners('SIGINT').on('SIGINT', () => { open = false; });
  /** @type {number[][]} */
  const orders = [];
  await Promise.all(Array.from({ length: shoppers }, async (_, n) => {
    while (open) {
      orders.push(await checkout(url, n++));
    }
  }));
  const totals = orders.map((waits) => waits.reduce((a, b) => a + b)).sort((a, b) => a - b);
  console.log(JSON.stringify({ orders: orders.length, medianCheckoutMs: totals[totals.length >> 1], longestWaitMs: Math.max(...orders.flat()) }));
  await app.close();
}

(process.argv[2] === 'setup' ? setup() : shop(Number(process.argv[3]))).then(() => process.exit(0), (error) => {
  console.error(error);
  process.exit(1);
});

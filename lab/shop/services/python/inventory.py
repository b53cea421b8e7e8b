"""A gRPC server that reserves stock. The request is the number of seconds that this takes, as text.

Like most servers, it goes on working when its caller's deadline has passed.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import record  # noqa: F401 (adds its span processor)
from database import query


def reserve(request, _context):
    time.sleep(float(request))
    query("select 'stock'")
    return b"reserved"


methods = {"Reserve": grpc.unary_unary_rpc_method_handler(reserve)}
server = grpc.server(ThreadPoolExecutor(max_workers=256))
server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Inventory", methods)])
server.add_insecure_port(f"127.0.0.1:{os.environ['SHOP_PORT']}")
server.start()
server.wait_for_termination()
